# Checking answers by brute force, cheaply

## The problem

Recall is promised for each response, so the checker needs the exact 200th score of every sampled request:
2M inner products each. A benchmark run checks 10,000 responses, and a release check 100,000.

## Options

One core of a shared Zen 5 machine, 512 queries of the reference workload at 2M items, single runs, in CPU
milliseconds a query. The two columns are OpenBLAS's AVX2 and AVX-512 kernels.

| Method | AVX2 | AVX-512 |
|---|---|---|
| The matrix product alone | 8.6 | 3.2 |
| Product, then `np.partition` of each chunk of 16,384 items with the best so far | 16.0 | 9.3 |
| Product, then keep only scores above a bar | 7.6 | 4.7 |

The AVX2 product alone came out slower than the product with a bar, which shows the noise of these runs.

Selection cost as much as the product, or twice as much. The response itself removes it: its items are
eligible, so the lowest of their exact scores is a lower bound on the true 200th. Only items above that bar
matter, and for a good response there are about 200. The result is still exact, and the two methods agreed
to 3e-7. A bad response gives a low bar and many hits, so the hits are cut back to each query's best, and
the bar raised, whenever they pile up. `tests/test_checker.py` runs both paths against a full sort.

## Two records

Brute force on every request is out of reach at 200,000 a second, but a stale generation may show in one
response of millions. So the load generator writes 32 bytes for every request, which is enough for the
cutover and the partial flag, and whole messages for a uniform sample.

## What it cannot see

- One hidden missing shard of 64 costs about 1.6% of recall, which is inside the floor. The fault tests
  close that gap: they know which shards are dead, and demand exactly those in every answer.
- The acknowledgement is timed when the harness sees `publish` exit, a little after it happened. The
  simulation checks the exact instant.
- A killed publisher never prints its id. Its generation is recognised by the user vector, and each such
  publisher may account for one id.
