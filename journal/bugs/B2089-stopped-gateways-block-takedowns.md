# B2089: gateways that had stopped already blocked every takedown

**Found by** a model testing takedowns and regions.

**How it showed**. Two of three gateways started without the store. A takedown stayed pending for their sake, and the third served the video on.

**Cause**. The leader counted them among those that the change would stop.

**Fix**. It counts only gateways that have the list in force. It still needs one reader, since with none it may be the leader that has the wrong store.

**Test**. `TakedownTest.GatewaysThatHaveStoppedAlreadyBlockNothing`.

**Cost**. None.
