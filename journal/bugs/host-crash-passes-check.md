# `check` passed a window in which a terminal host died

- **Found by** an independent model tester, after crashed segments became checkable. With no leader until `down`, `check` exited with 0.
- **Cause.** Only the next complete segment reported the failure, and none follows unless service resumes.
- **Invariant and fix.** A window that ends at a failure records that failure. The launcher writes a last checkpoint before it gives up the segment.
- **Test.** `test_host_crash_invalidates_its_window_although_service_never_resumes`.

## The newest segment was never required to be complete

- **Found by** an independent model tester. A host that died in the first second after a later `up` left no checkpoint, and `check` exited with 0. So it did after any crash of the launcher, until the next `up`.
- **Cause.** An incomplete segment counted only if a complete one followed, because the newest one is open on every running cluster.
- **Invariant and fix.** `check` asks a running launcher to complete its segment. The segment that was the newest before that request, or a later one, must then be complete. Otherwise the verdict is INCOMPLETE, with exit status 3.
- **Cost.** A copy of a running machine's directory equals a crashed one, and gives 3 too.
- **Tests.** `test_check_does_not_pass_the_time_that_a_crash_left_unchecked`, `test_check_does_not_pass_a_host_crash_directly_after_up`.
