# A forced recovery omitted a holder that started after the plan

Found by a model tester that followed earlier leads. Five protected payments were lost although their holder was active when the recovery began.

Cause: `confirm_plans` planned again, but kept the first plan's tails.

Fix: it takes the current tails, and fails if one of the printed plan has disappeared. A request that is repeated after a restart makes the same checks. No cost.

Test: `plan_gains_the_tail_of_a_holder_that_has_started_and_never_drops_one`. Script: `recovery_omits_holder_that_starts_after_plan.py`.
