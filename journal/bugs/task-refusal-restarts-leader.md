# A refusal in a background task restarted the metadata leader without a log line

**Found by** a model reviewer, by reading. No trigger is known.

**Cause.** The leader joined its tasks and dropped their result. A persistent refusal would have been an outage without a stated cause.

**Fix.** The leader logs the task and the error, and restarts only that task, after a second.

**Test.** `only_the_end_of_the_leadership_ends_a_task`.

**Cost.** None.
