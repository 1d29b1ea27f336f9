# Publishing an export in one command

## The problem

A first model took two commands and ten flags. Two of those asked for what was known already: the run's name is in the export, and the number of shards in the cluster.
The latter was a trap too, since `index build` has a default of its own, and publishing that index reshards the cluster.

## The design

`genpin publish EXPORT_DIR` calls the build's own function, and then goes on as with `--index`. So no check differs between the two ways.
The files' names are those that `genpin.seal` writes and the Kubernetes CronJob reads. It resolves the directory first, since a link such as `latest` may move meanwhile.
It looks for the files, a canary and `--if-serving` before the build, which takes minutes at 40M items.

| Where the index could go | |
|---|---|
| In the export | Exports are often mounted read-only, and two regions may publish one at once. |
| In `--index` | That flag names an input. To overwrite it would surprise whoever gave both by mistake, so both together are refused. |
| **In `TMPDIR`** | `publish` has room there already, and removes what a killed command has left. A retry builds again. |

Only the build's flags that say what the export means are on `publish`: `--attributes`, `--schema` and `--as-of`, and `--shards` besides. Those that tune the layout or name columns stay with `index build`, as does input from S3.
