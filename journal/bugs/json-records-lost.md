# JSON records were lost, or took a nested position

**Found by** an independent model tester.
One scalar member reduced an object of five sites to one. A record with an array of objects was replaced by the elements. A nested `gateway.lat`
overrode the record's `latitude`.

**Cause.** The form of a document was chosen from its JSON types alone, and own and nested members were one list of names.

**Missing invariant.** The records are the objects that have coordinates, and a record's own field comes first.

**Fix.** A first pass outlines the document, and its form follows from where the coordinates are. What that form leaves out is reported. Nested objects that
disagree on a used field reject the file; `columns` can select `parent.member`.

**Defects of the first fix**, found by an independent model tester:

| Symptom | Cause | Fix |
|---|---|---|
| `created.timestamp` beside `updated.timestamp` rejected a file without routes | Every known column was checked | `Record::get_text` rejects an ambiguous field when it is read |
| `country.name` outranked the own `city` | Preferred names in any object preceded own fallback names | They do so only in an object such as `site` |
| A keyed record named `location` hid the others | It was taken for the root's position | A root of only objects, several with coordinates, is keyed |

**Cost.** A document whose root is an object, such as GeoJSON, is parsed twice. Memory is unchanged.

**Tests.** `Json/UserFileTest`, `InputAmbiguityTest.RejectionNamesTheAmbiguity`.
