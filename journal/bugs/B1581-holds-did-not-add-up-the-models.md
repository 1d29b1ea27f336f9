# B1581: the holds for cost, and the room for added items, did not add up the models

**Found by** reading. It was never released.

**How it showed.** Each model was judged with its own requests and all of the cores. So a dearer generation passed if it alone fitted, and a dear model could be published with no traffic and then be given all keys.
A second model could load into the memory that the first needed for its next rollout. Added items could take that too, as their check reserved two generations, however many models there were.

**Fix.** `cutover/shared_nodes.cc` adds the models up.

- A hold for cost counts the cores of the other models, and keeps that figure as it keeps its peak. Their staged generations count unless they are held, or two rollouts could each take the same spare cores.
- `route set` judges the requests that change their model as a rollout from the arms that shrink to those that grow. Comparing the cluster's mean cost before and after would pass any ramp in small steps, each under 1.25 times.
  Keys may always leave an arm that answers nothing.
- The new hold `memory` counts the replicas together, since placement can still divide the shards further, and each gateway by itself.
- Placement, that hold and added items share one sum: a generation of each model, and the largest once more.

**Tests.** `shared_nodes_test.cc`, `item_room_test.cc`, two in `rollout_test.cc` and two in `test_models.py`.

**Cost.** With several models, the leader reads each one's manifest once in a rollout. With one, nothing.

**Changes that would fit** were refused at first, since a route was taken to have as many requests as its arms' rates allow. Gateways now count by route, which costs a routed request one lock. `SharedNodes.ARouteIsJudgedByItsOwnRequests` shows it.
Nothing can know the future callers of a route that is new, or has under 10 requests a second, so the cautious figure stays for those.

Each new unit test failed with the fix taken out.
