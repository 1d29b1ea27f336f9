# Inputs mean what is declared

By 0.7.0 the readers held over thirty regular expressions that judged English: whether `Sound IDs to remove` names videos, whether `valid_to` names a date, whether most of a column looks like lists.
Seven bugs were open in them, and each fix had traded a wrong answer for a refusal or the reverse (B2433 and B2434, B2503 and B2515, B2500 and B2513). They could not converge, because the two meanings have the same bytes.

The rule now is that **a header's words never decide what its cells mean.** What has one reading is read. What has two is refused, and the error has the flag that settles it.
`OnlyTheCellsAndTheDeclarationCount` and `TakesAnotherHeaderOnlyIfItIsNamedAndSaysSo` check that on seeded files. [input-files.md](input-files.md) has the designs that this replaces, whose code is in 481b4d8b.

## Takedown lists

A refusal leaves videos up, and a misreading does too, and takes others down. So the aim was few refusals, each of which can be mended in seconds.

| Option | Verdict |
|---|---|
| Longer lists of nouns | Lost. `Advertisers` passed after three rounds of them, and no list covers `Löschungen`. |
| Also take `video_id` and `id` | Lost. It is the start of that list again, and `id` numbers the tickets as often as not. It would have spared the commonest job a flag. |
| Only the exact header `item_id` | Lost. Warehouses write `ITEM_ID`, and people `Item ID`. |
| **`item_id` in any spelling, or `--id-column`** | Chosen. `Item ID` is also what a list's own row numbers are called, so it needs the flag if another column has a number. |

A refusal tries each cell of the first lines as the column, and prints the process's own command line for each that reads the whole list. So a printed command is known to work.
It offers none that would skip a line that is an id, and no other column if `item_id` itself has a fault.
A title or a note with a number had no way through but an editor, and now has `--ignore-notes`. The test for a number or a link stays, since it only refuses, and knows no words.
UTF-16 was refused, though PowerShell's `>` writes it. With its mark it is now one call to Arrow.

## Attributes

| Option for CSV that nobody has declared | Verdict |
|---|---|
| Always ask for `--schema` | Lost. A column of ISO dates, of JSON lists or of words has one reading, and such files worked. |
| Take the narrowest type that holds the cells | Lost: that is B2433, since 47484 is a count and a date. It survives as the suggestion in the error. |
| **Ask for it wherever there are other digits** | Chosen. `PG-13` needs the flag too, as nothing but English tells it from `Jan-13`. |

A string in brackets is judged alone, where a vote of the column used to be. A vote changes its result with the day's rows, and a column of `{DE}` wins it either way.
Declaring `string` could not settle that, since CSV needs that word for other reasons. Hence the type `text`. It also settles `None` and `4.81516E+11`, which had no way into CSV at all.

pandas saves integers with gaps as floats (B1601). Going by the name `creator_id` missed `creator`. Refusing every column of whole floats with gaps would refuse sound durations from any writer.
So Parquet's type counts, unless the file says that pandas wrote it, or the floats are from 2^53 on.

Partition folders have no types. Their convention stays, since Spark and Arrow read them so, an integer must print as the same text, and a declaration overrides it.
The ids of a table are still found under `video_id` or `id` if they have no rival. There a wrong choice meets the seal, or matches no item.

## Bounds

| Option | Verdict |
|---|---|
| Judge the JSON text of a bound | Lost (B2501). A printer of doubles writes `1.88E+18`, and gRPC has no text. |
| A condition of its own for `min_int`, so that an older gateway refuses it as empty | Lost. Clients would have to split conditions, which shifts `failed_conditions`. |
| **An int64 refuses a double from 2^53 on, and `min_int` has a twin** | Chosen. Clients send the equal double beside it, or else NaN, which an older gateway refuses. |

A JSON bound that is written in digits and that a double holds exactly was right before, so the reader makes it a `min_int`. One that it cannot hold is still refused, since JavaScript and Go print rounded doubles so.

## Routing keys

Protobuf's parser takes both alphabets of base64, with or without padding. Of `user-10` to `user-49`, twelve are what an encoder without padding writes, and every UUID is valid in the URL-safe alphabet.
So only the standard form with padding passes, which is what proto3 JSON's printers write. `12345678` is of that form too, and no reader can tell. `routing_id` is the way out.

## What was measured

A list and a table of attributes were saved in other ways, and each result compared with the original's.

| File | Alike | Refused with the cause | Different |
|---|---|---|---|
| A takedown list of three columns | 49 | 5 | 0 |
| A plain list of ids | 10 | 1 | 0 |
| Attributes in CSV, with `--schema` | 28 | 23 | 17: a value or column had been changed, or a string's accents were composed otherwise |

Refusing a list of a million rows and finding its command took 0.7 s of CPU. A million rows of three attributes in CSV took 7.3 s with `--schema`, and 8.4 s in 0.7.0. Each is one run on a crowded machine, and the new program was built with `-Og`.
The first errors offered `--schema a=string` for `1/2/2027`, and `--schema age_ratng=int64` for a misspelt column. Both work, and both declare a mistake for good. So the likelier cause now comes before the flag.
