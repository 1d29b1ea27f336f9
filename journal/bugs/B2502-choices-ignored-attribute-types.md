# B2502: an index with other types of attributes passed for a retry

**Found by** a model reading the code.

**How it showed.** Two manifests had the same choices if an attribute was a list in one and a single value in the other, or had no values or only zeros. `publish` goes by that to say that its generation already serves.

**Cause.** The digest of attributes covers only names and values.

**Fix.** The digest of choices covers the attributes' names and types, which every manifest has. The digest of attributes stays, since those of 0.6.0 must still match.
So after a rollback, the same values under another type are still held as rolled back.

**Test.** `Manifest.TheTypesOfAttributesAreChoicesButTheirOrderIsNot`, which failed before.

**Cost.** None.
