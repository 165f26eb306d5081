//! Following a run to its end.

use anyhow::{Context, Result, ensure};
use ledgerline_api::{Line, Request, RunId, RunView};
use ledgerline_coordinator::Outcome;

use crate::download::Download;
use crate::text::printable;
use crate::{Cluster, Out, Tail, fetched, store};

impl Cluster {
    /// Follows the run until it ends, fetches it if there is a place for that, and gives its outcome as the call's.
    pub async fn wait(&mut self, id: RunId, out: Option<Out>) -> Result<()> {
        let _under_way = out.as_ref().map(|_| fetched::under_way(&self.connect, id));
        let (mut download, bucket) = match out {
            Some(Out::Folder(folder)) => (Some(Download::new(*folder)), None),
            Some(Out::Bucket(bucket)) => (None, Some(bucket)),
            None => (None, None),
        };
        let run = self.follow(id, download.as_mut()).await;
        let run = run.with_context(|| format!("can't follow run {id}, which may still be going"))?;
        let fetches = bucket.is_some() || download.is_some();
        let concluded = match bucket {
            Some(bucket) => bucket.conclude(self, run.clone()).await,
            None => self.conclude(&run, download).await,
        };
        let Some(store) = self.after_last_upload(&run).await?.filter(|store| !store.has_results) else {
            return concluded;
        };
        let may_go_on = run.resumable || run.outcome == Some(Outcome::Complete);
        let then = if store.tasks > 0 && may_go_on { ". The same `submit` goes on from there" } else { "" };
        self.note(format!("note: {}{then}", store::describe(&store)));
        concluded.and_then(|()| store::ensure_stored(&store, &run))?;
        // The store is another run's, so these results will never get there.
        ensure!(fetches, "{}. Get the results with `ledgerline fetch {id} --out DIR`", printable(&store.lack(id)));
        Ok(())
    }

    async fn follow(&mut self, id: RunId, mut download: Option<&mut Download>) -> Result<RunView> {
        let (mut tail, mut lost) = (Tail::new(id), None);
        loop {
            let run = self.view(Request::Wait(id)).await?;
            // A failure is told in full at the end.
            let is_news = |line: &&Line| line.printed || !line.text.starts_with(Line::FAILURE);
            tail.next(self).await?.iter().filter(is_news).for_each(|line| self.listener.line(line));
            if std::mem::replace(&mut lost, run.inputs_lost.clone()) != lost {
                lost.iter().for_each(|lost| self.note(printable(lost)));
            }
            self.listener.view(&run);
            if run.outcome.is_some() {
                return Ok(run);
            } else if let Some(download) = download.as_mut().filter(|_| run.waiting.is_none()) {
                download.begin(&mut self.client, &run).await;
            }
        }
    }
}
