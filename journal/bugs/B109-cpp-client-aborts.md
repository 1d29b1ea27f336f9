# B109: the C++ client aborted the program that used it

**Found by** a model reviewing the design.

**How it showed.** A name gained an address while descriptors were short, and the process ended.

**Cause.** Asio opens a loop's descriptors for its first socket, which threw on the loop's own thread. Starting a thread
threw in the same way.

**Fix.** A loop opens them as it is made. `Connect` turns a failure into a status, and an address whose link cannot be
made is tried at the next look-up.

**Test.** `Dispatcher.SurvivesALinkThatCannotBeMadeAndMakesItLater`, which failed before.

**Cost.** None.
