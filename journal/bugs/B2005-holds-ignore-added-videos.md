# B2005: the holds for size and quality ignored added videos

**Found by** a model using the product as a team would.

**How it showed.** Two thirds of the served videos were uploads. An export with a current position lacked them all. It went live unheld, and reported none removed.

**Cause.** Only the two indexes were compared.

**Fix.** The serving catalog counts with its additions up to the export's position. Later ones are left to `fresh-gap`, whose hold ends by itself.
The guesses at unsealed exports leave the added rows out, since another job embedded them.

**Test.** `test_an_export_that_lacks_most_uploads_is_held`.

**Cost.** `publish` reads those additions twice.
