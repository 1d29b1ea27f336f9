# B2840: after the upgrade, an old store's time took a spreadsheet's dates as seconds

**Found by** a model testing the schema on a store of 0.7.0. It was never released.

**How it showed.** 0.7.0 had published a timestamp column `embargo_until`. After the upgrade, `items set` took the CSV cell `47484` for Unix seconds, and the video passed its embargo. 0.7.0 had refused that file by the column's name.

**Cause.** An old index has a time as a float. The conversion declared it so, which was a guess, just as the guard by name had gone.

**Fix.** Such an entry also lists the time as found, and files are read as for a time. So plain numbers in CSV need `--schema NAME=float`, or one `genpin schema declare NAME=float`. An export that has it as a time ends this too.
One that has it as a float does not, since 0.7.0 may have built it. Putting every old float in doubt would have stopped the publishes of most stores.

**Test.** `AnEarlierReleasesFloatIsReadAsATimeUntilSomeoneSaysWhichItIs`.

**Cost.** A job that gives a true float in CSV is refused once after the upgrade, with the remedy. A time whose first export ever is built by 0.7.0 and served by a later leader is declared as a float, until an export of this release has it.
