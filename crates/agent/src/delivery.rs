//! Writing stretches of a run's files to a bucket, [as a client asks](ledgerline_api::delivery).

use std::io;

use ledgerline_api::delivery::{Error, MOST_BYTES, PENDING_EVERY, Recipe, Reply, Request, SENDING};
use ledgerline_api::holders::{Failed, Holders};
use ledgerline_stores::Outlet;
use ledgerline_wire::link::{Link, within};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::Agent;

/// Bounds the memory that stretches take.
static TURNS: Semaphore = Semaphore::const_new(4);

pub async fn serve(agent: &Agent, mut link: Link) -> io::Result<()> {
    let request = within(SENDING, link.recv(MOST_BYTES)).await?;
    let answer = answer(agent, request);
    tokio::pin!(answer);
    loop {
        match timeout(PENDING_EVERY, &mut answer).await {
            Ok(reply) => return link.send(&reply).await,
            Err(_) => link.send(&Ok::<_, Error>(Reply::Pending)).await?,
        }
    }
}

async fn answer(agent: &Agent, request: Request) -> Result<Reply, Error> {
    match request {
        Request::Admits(place, command) => {
            Outlet::open(&place).await?.admits(command).await.map(|()| Reply::Done(String::new()))
        }
        Request::Take(place, mark) => Outlet::open(&place).await?.take(mark).await.map(Reply::Has),
        Request::Write(place, mark, file, step, recipe) => {
            let _turn = TURNS.acquire().await;
            Outlet::open(&place).await?.write(mark, &file, step, assemble(agent, recipe).await?).await.map(Reply::Done)
        }
    }
}

async fn assemble(agent: &Agent, Recipe { stretch, given, pieces, mut holders }: Recipe) -> io::Result<Vec<u8>> {
    if !given.is_empty() || stretch.is_empty() {
        return Ok(given);
    } else if stretch.end - stretch.start > MOST_BYTES as u64 {
        return Err(io::Error::other("the stretch is too long"));
    }
    holders.values_mut().for_each(|holders| holders.sort_by_key(|&holder| holder != agent.profile.address));
    Holders { dialer: agent.dialer.clone(), parts: holders, failed: Failed::default() }.read(pieces, stretch).await
}
