# pilot-1: The reason "Generation shortfall" refused an events file

Found by a model tester with `cluster init`. Release 0.6.0 read the file.

**Cause.** The words for the direction of energy made an unread column significant in every kind of file.

**Fix.** They do not in an events file. A tariff can have export prices, so it is still refused, as is a note with a time zone. The changelog gives the step.

**Test.** `test_direction_word_in_a_description_refuses_a_tariff_but_not_an_event` in tests/envs/test_calendar.py
