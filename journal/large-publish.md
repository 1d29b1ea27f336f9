# Publishing 40M items

## The problem

A `publish` of 40M items took 367 s, and 150 to 236 s of that were the upload of 22 GB. Since then it had also begun to read all 22 GB of the serving index, to compare the two generations' quality.
We noticed that by reading, and never timed it. At the 100 MB/s of the upload, it would add over three minutes.

## The upload

| Option | Outcome |
|---|---|
| `--out s3://...`, with no local index | Not built. `publish` checks every row, so it would download what it now uploads. |
| Upload while building | Not built. A file's key is its digest, and the build writes all shards together, so none is whole before the end. |
| Upload during `publish`'s checks | Not built. It would hide 30 to 100 s of the 200. |
| **`index build --store`** | `publish` uploads only the tower, in 10 to 12 s. Two builds at once took 260 and 288 s with their uploads, to four SeaweedFS machines. |

This moves the upload, and does not shorten it. A pipeline gains what it can overlap with the build, such as the tower's export, and a `publish` that is refused for its tower can be repeated without it.

The clean-up would delete files that no generation names, so the build leaves a reservation behind, which expires after six hours. The manual says that publishing again repairs a damaged file.
So `publish` trusts stored files only while that reservation stands, and it ends the reservation itself.

## The serving index

The comparison needs all ids, and about 30,000 rows: a draw, the sample's views, and the 4,096 items that are likeliest to top answers. Only those last take a pass over all rows to find.
So the manifest of an index of 2 GiB or more lists them, and the next `publish` reads each row by a range.

| Serving index | Read | Time |
|---|---|---|
| 40M items, separate machines | 320 MB of ids, and rows by 16 threads | 21 s |
| 2M items, the same machines | All 1.1 GB | 8 s |

A stored excerpt would have saved most of those requests. But the sample's views differ each time and would still need ranges, and an earlier release's clean-up would delete a file that it does not know.

No checksum covers a range. Damage in such a row can only change the serving generation's side of a statistic, and replicas still verify all that they serve.
The listed items follow the sample of that generation's own publish, where a whole read goes by the new one. On two exports of equal quality, the hit rates were 27.2% and 27.4% at 40M, and 14.9% twice at 4.4M.

## Three passes

`publish` reads its own index three times: for checksums, for a sketch, and for the excerpt. On a machine with about 17 GB of cache for 21 GB, that took 26 s and then 36 s for the other two, since each pass
evicted what it was about to need. The second now runs backward. They then took 8 and 19 s, but on a faster machine, so we do not know what that gains alone.

## One request at a time

The S3 client asked for 8 MiB, hashed and wrote it, and only then asked again. A reader so got 37 MB/s, and the tower's upload took 18 s.

| Option | Outcome |
|---|---|
| More `--store-readers` | Not tried. It would help neither the tower's one reader nor `publish`. |
| One request for the whole object, read as it comes | Not built. A reader that pauses for the rate cap would hold it open. |
| The SDK's transfer manager | Not built. It knows nothing of our deadlines, nor of replies that a proxy made up. |
| **Four requests in flight** | The upload took 3.5 to 6.5 s, and [the whole publish](forty-million.md) 147 s in place of 240. The store's turns and fronts had changed too. |

Pieces are now 4 MiB, so that a reader holds about as much as before. Uploads that run at once share the four parts, since 16 of them already fill a link.
We first copied objects in those pieces too, and S3 refused them: a part needs 5 MiB.
