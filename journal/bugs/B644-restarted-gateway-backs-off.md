# B644: a gateway that had just started waited up to 30 s to load its serving tower again

**Found by** a model testing the clients.

**How it showed.** A gateway was restarted, and its tower's loads were killed for 35 s. It answered 28.6 s after that had ended.

**Cause.** B583 gave the short back-off only to a tower that this process had lost.

**Fix.** A gateway has it for every load of the serving generation. It then answered after 2.9 s.

**Test.** A further case in `KeeperTest.ALostTowerThatServedIsTriedEveryFewSecondsHoweverOftenItsLoadIsKilled`, which fails without the fix.

**Cost.** A gateway that can never load the serving generation tries every 4 s, while it serves nothing.

**What failed.** Nothing was tried in vain.
