# `check` expects answers while no access node reaches a controller

- **Found by** the fault search, `several` seeds 4100152 and 4100429. It is open.
- **How it shows.** Admitted users repeat their requests while every satellite is cut from every controller. No answer can exist, but each counts as an `unanswered_request`.
- **Cause, from the code.** The 5 s run in all epochs in which an access node accepts the user's token. That is right for claims, but an answer needs a replica.
- **Not tried.** Counting only epochs with a path to a replica would count less, so it needs a planted true violation and an independent review.
- **Test.** `known_issues/test_failing_seeds.py`, seed 4100429, which also has one `displaced_minimum`.
