//! Writing stretches of a run's files to a bucket, [as a client asks](ledgerline_api::delivery).

use std::io::{self, Read};
use std::net::SocketAddr;
use std::ops::Range;

use futures_util::{StreamExt, TryStreamExt, stream};
use ledgerline_api::delivery::{Error, MOST_BYTES, PENDING_EVERY, Recipe, Reply, Request, SENDING, SILENCE};
use ledgerline_blobs::{Blob, read_excerpt};
use ledgerline_outside::Outlet;
use ledgerline_results::{Piece, Query};
use ledgerline_wire::link::{Link, within};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::Agent;

/// Bounds the memory that stretches take.
static TURNS: Semaphore = Semaphore::const_new(4);
const QUERIES_AT_ONCE: usize = 8;
/// So few that one request for an excerpt can name them.
const PIECES_A_QUERY: usize = 128;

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

async fn assemble(agent: &Agent, Recipe { stretch, given: mut bytes, sources }: Recipe) -> io::Result<Vec<u8>> {
    let length = stretch.end.checked_sub(stretch.start).filter(|&it| it <= MOST_BYTES as u64);
    bytes.resize(length.ok_or_else(|| io::Error::other("the stretch is too long"))? as usize, 0);
    let mut gets = Vec::new();
    for (holders, pieces) in &sources {
        gets.extend(pieces.chunks(PIECES_A_QUERY).map(|pieces| get_pieces(agent, holders.clone(), pieces.into())));
    }
    let mut gets = stream::iter(gets).buffer_unordered(QUERIES_AT_ONCE);
    while let Some(arrived) = gets.try_next().await? {
        for (own, piece) in arrived {
            let shared = own.start.max(stretch.start)..own.end.min(stretch.end);
            let from = |start: u64| (shared.start - start) as usize..(shared.end - start) as usize;
            if !shared.is_empty() {
                bytes[from(stretch.start)].copy_from_slice(&piece[from(own.start)]);
            }
        }
    }
    Ok(bytes)
}

/// Gets pieces of one part from the first holder that has them sound, each with its place in its file.
async fn get_pieces(
    agent: &Agent,
    mut holders: Vec<SocketAddr>,
    pieces: Vec<Piece<Blob>>,
) -> io::Result<Vec<(Range<u64>, Vec<u8>)>> {
    let (part, query) = (pieces[0].part, Query::Bytes(pieces.iter().map(Piece::in_part).collect()).encode());
    let take = move |answer: &mut dyn Read| pieces.iter().map(|it| Ok((it.in_file(), it.read(answer)?))).collect();
    holders.sort_by_key(|&holder| holder != agent.profile.address);
    let mut got = Err(io::Error::other("no machine that is up holds a part of the results"));
    for holder in holders {
        got = read_excerpt(&agent.dialer, &[holder], (part, &query), SILENCE, take.clone()).await.flatten();
        if got.is_ok() {
            break;
        }
    }
    got
}
