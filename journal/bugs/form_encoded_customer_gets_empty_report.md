# form_encoded_customer_gets_empty_report
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `?customer=Acme+Labs`, which the query encoders of Python, JavaScript and Go write, selected nobody. A billing client concluded that the customer had no outage.
- **Cause:** A plus sign in a query stood for itself.
- **Fix:** It stands for a space. The commands and the dashboard write `%20` and `%2B`.
- **Cost:** A hand-written query for a customer with a plus sign needs `%2B`.
- **Test:** `Target.APlusSignIsASpaceOnlyInTheQuery`.
