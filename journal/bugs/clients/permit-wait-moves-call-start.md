# The checker reported violations that the load generator had caused

An overloaded unary run with repeats had 41 `RealTimeOrder` violations. To count the wait for a permit as send delay, the generator had moved each call's start behind that wait.
But the payment is offered to other clients before it, so their repeat could apply it before its recorded start. The wait now has its own field,
and `wait_for_a_permit_is_recorded_and_does_not_move_the_start_of_the_call` covers that. A run with a pause of all nodes had 1,349 violations before, and none after. No release had the bug.
