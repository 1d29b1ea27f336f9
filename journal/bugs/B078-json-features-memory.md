# B78: four legal JSON bodies took a gateway past its memory limit

**Found by** a model testing under stress.

**How it showed.** A body with 200,000 empty features took 100 MB to parse, which no budget counted. The same check
refused a legal request whose strings held many commas.

**Cause.** Only commas were counted before parsing, and nothing bounded the number of features.

**Fix.** A request may have 4,096 features. Objects and values are counted before parsing, outside strings.

**Test.** `JsonCall.CountsFeaturesAndValuesBeforeParsingAndNotWithinStrings`, which failed before.

**Cost.** A new limit, and one more pass over a body of over 8 kB.
