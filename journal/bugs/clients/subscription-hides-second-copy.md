# A client's subscription never reported a second copy

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** The documented consumer held a payment back until the group's next append.
- **Cause:** The client dropped every reply without records.
- **Fix:** While delivered records have one copy, the client sends `known_two_copy_offset`, and yields the reply that raises it.
- **Test:** `client_subscription_reports_the_second_copy_of_a_delivered_record`, and the reproduction of this name.
- **Cost:** An item of a subscription can have no records. The changelog has the upgrade step.
