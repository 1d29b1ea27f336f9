# B111: one user's broken UTF-8 failed other users' requests

**Found by** a model testing the clients.

**How it showed.** A string that was cut inside a character got a fifth of all requests refused.

**Cause.** It shared a message with others, which the gateway could not parse.

**Fix.** `Send` checks the model, the features' names and their strings, and refuses that query alone.

**Test.** `ClientTest.RefusesARequestWithBrokenTextAlone`, which failed before.

**Cost.** None.
