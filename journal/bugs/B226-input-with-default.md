# B226: a tower's input that has a default was never fed

**Found by** a model testing the clients and towers.

**How it showed.** Sample and requests all sent the feature, every user got the default, and vectors were off by 37%.

**Cause.** The runtime lists such inputs apart, and we read only the others.

**Fix.** One that can hold a row for each request is an optional feature: it is fed where a request has it, and requests with and without it
share no batch. Some exporters list every weight as such an input, so one of fixed shape is never guessed to be the history's.

**Test.** `TowerFiles.AnInputWithADefaultIsFedWhereARequestHasIt`, which failed before.

**Cost.** A stored generation with such an input now heeds the feature.
