# The page showed old figures as true

**Found by** a model that watched clusters in a browser.

| what it saw | cause | fix | test |
| --- | --- | --- | --- |
| With `ledgerline web` stopped, "running, 42%" for a run that was complete | A request had no time-out, and a silent tunnel never closes | Each gives up after 8 s | `test_a_connection_that_stalls_without_closing_brings_the_banner` |
| With no leader, four tabs got their banners after 6, 12, 18 and 24 s | Requests take turns on one client | The same time-out, which includes the wait for a turn | the same |
| A hidden tab came back with old figures and no banner | Hiding cleared the banner | A hidden tab has one, until it has news | `test_a_tab_that_comes_back_has_the_banner_until_it_has_news` |
| A removed run stayed "complete", under the banner of an outage | A refusal was taken for trouble | The run's panel gives way to the cluster's answer | `test_a_removed_run_is_shown_as_removed` |

I first bounded the wait for a turn in the server too. The page's time-out already covers that, and a request that is given up leaves the queue.
