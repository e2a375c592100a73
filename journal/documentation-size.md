# Structure and size of the manual

## Problem

`cat README.md docs/*.md | wc -w` gave 49,700 words on 42 pages, against a target of 25,000. Half of the pages described one mechanism each, rule by rule. What a user can rely on was
spread over them, and "host", "copy", "term" and "restore" each had several meanings.

## What failed

Two passes of tighter wording took an earlier version from 33,089 to 29,900 words, against a target of 20,000. The sentences became hard to follow, and each new feature added a page.
The pages served two readers at once: users, and people who change a mechanism.

## Decision

| Content | Where it stands |
|---|---|
| What a user can rely on: promises, contracts, answers, rank | `docs/promises.md`, which the README names first |
| Keys, commands, columns, violations and exemptions | The reference pages, by task |
| How it works | `docs/architecture.md` with the walk of a request, and `docs/design.md` |
| The exact rules of a mechanism, and measurements of components | The section "The resulting design" of its journal entry |
| Fields of the API, options of commands, ranges of keys | `openapi.yaml`, `--help` and the error messages, which already had them |
| Failing seeds, and the commands of minor benchmarks | A README beside their files |

The manual now has about 22,300 words on 28 pages, with the additions made since. **Most of the reduction is a move:** about 20,000 words went to the journal, largely unchanged, and the project's text as a whole did not shrink.
The changelog went from 4,084 to about 1,400 words, because `journal/bugs` already describes each fix.

A script compared the identifiers of the old pages with the new text. Those that are gone are self-describing JSON keys, minor metrics and alternative spellings of input fields.

## Rejected

- Moving the checker's boundary cases, the exported columns or the model's formulas out of `docs/`. That gave 19,600 words, but whoever disputes a verdict or recomputes coverage needs them.
- Renaming `[[hosts]]`, `--host`, `terms` or `skylease restore` to match the glossary. That would break users' files and programs, so the glossary lists these names as exceptions.
