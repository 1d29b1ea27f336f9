# Cleaning up the store

## The problem

Files are stored under their digest, so a new generation may need a file that clean-up has just decided to delete: the same tower published
again, or a rollback. Deletions are unconditional, and either side may pause at any step.

## Options

| Option | Outcome |
|---|---|
| Keep what claims name, and have the publisher upload every file afresh | Lost a file in use in 306 of 10,000 simulated runs (the planted bug `NoReservation`). The runs draw from few models, to provoke this. |
| Spare files younger than some age | Not built. A rollback does not rewrite its files, and a sweep may have read a file's age before it was uploaded again. |
| A lock in etcd | Not built. A restore forgets it, and a paused holder deletes after its lease has ended. |
| **Each side writes its intent, and then reads the other's** | No loss in any run |

A publisher writes a reservation and then lists the sweeps. A sweep writes the keys that it means to delete, and then lists the reservations
again. One of them sees the other. The notice names its keys, so a controller that dies in mid-sweep delays only a publish of those very
files, by two minutes.

What remains is a sweep that is paused for over 90 s between its last look at the clock and a deletion. Nothing wrong is served then: the
rollout waits, and names the file.

## Ids

Deleting old claims opened a second hole: a publisher lists the claims, sleeps through a clean-up, and creates an id that was used and
deleted. So a claim is listed again after its creation, and given up if it is 16 or more below the highest. [Takedown versions](takedown-log.md) have the same hole.

Age is measured against the newest object in the store, so a controller whose wall clock jumps cannot expire a live reservation.

## Which models stay

Since 0.8.0 this choice is made from the [inventory](inventory.md), and recorded there six hours before a deletion.

With only the last four, a job that built one bad run again and again pushed out every other, since each build has new files. Nobody tells the
cluster which model is good, so two signs stand for that: an operator rolled back to it, or it served for six hours. The last such model stays, and the last of
another training run. Four bad runs in a row still push out a model that served only briefly.

For the same reason a model that was rolled back is known by its run's name, and not by its files. That is read from the claims of the generations
that served. The record's history would not do: sixteen held retries would push the rollback out of it.
