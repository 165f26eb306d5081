//! Moves messages between the engine and the sockets.
//!
//! Any thread may pump. Waking a sleeping thread costs more than a small message does, so a worker sends what its
//! task produced, and an idle worker with a core of its own polls the sockets for a moment. The pump's own thread
//! covers the rest of the time.

use std::io;
use std::mem::MaybeUninit;
use std::net::TcpListener;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, fence};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use ledgerline_core::NodeId;
use ledgerline_core::engine::{Message, Pin};
use ledgerline_core::link::Dial;
use ledgerline_wire::node::{self as wire, Identity, Purpose};
use parking_lot::{Mutex, MutexGuard};
use rustix::event::epoll::{self, Event, EventData, EventFlags};
use rustix::event::{EventfdFlags, Timespec, eventfd};

use super::links::{Links, News};
use super::{Node, PLENTY_READY, SMALL_STACK, UNKNOWN_TASK_TIME};

/// While threads put off sending, the pump's thread looks this often, in case one is held up.
const TICK: Duration = Duration::from_millis(1);
/// After a worker has polled, the pump's thread leaves the sockets to it for at least this long.
const SHORTEST_LEASE: Duration = Duration::from_micros(400);
/// A peer's want, or a write that found no room, waits at most this long for a worker.
const LONGEST_LEASE: Duration = Duration::from_millis(4);
/// Messages gather for about this long while a thread has short things to do.
pub(super) const GATHER: Duration = Duration::from_micros(50);

const WAKER: u64 = u64::MAX;

/// How many ticks are still to come: a reminder asks for two.
const NOT_TICKING: u8 = 0;
const TICKING: u8 = 2;

pub(super) struct Pump {
    epoll: BorrowedFd<'static>,
    waker: OwnedFd,
    thread: OnceLock<Thread>,
    links: Mutex<Traffic>,
    /// Set by a thread that found the links locked, for the holder to see.
    again: AtomicBool,
    /// Held by the one worker that looks at the sockets. Others would get the same events, and sleep on the links' lock.
    poller: Mutex<()>,
    ticking: AtomicU8,
    /// Whether the pump's thread waits on the sockets with no time-out.
    dozing: AtomicBool,
    /// Nanoseconds after the node's birth.
    lease_ends: AtomicU64,
    last_flush: AtomicU64,
}

struct Traffic {
    links: Links,
    outgoing: Vec<(NodeId, Message, Option<Pin>)>,
    /// Until the save is restored, there is no engine to tell anything.
    open: bool,
}

impl Pump {
    pub fn new(nodes: NodeId) -> io::Result<Self> {
        let epoll: &'static OwnedFd = Box::leak(Box::new(epoll::create(epoll::CreateFlags::CLOEXEC)?));
        let waker = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        epoll::add(epoll, &waker, EventData::new_u64(WAKER), EventFlags::IN | EventFlags::ET)?;
        Ok(Self {
            epoll: epoll.as_fd(),
            waker,
            thread: OnceLock::new(),
            links: Mutex::new(Traffic { links: Links::new(epoll.as_fd(), nodes), outgoing: Vec::new(), open: false }),
            again: AtomicBool::new(false),
            poller: Mutex::new(()),
            ticking: AtomicU8::new(NOT_TICKING),
            dozing: AtomicBool::new(false),
            lease_ends: AtomicU64::new(0),
            last_flush: AtomicU64::new(0),
        })
    }

    /// Has the pump's thread send what is due.
    pub fn wake(&self) {
        _ = rustix::io::write(&self.waker, &1u64.to_ne_bytes());
        self.end_lease();
    }

    /// The caller has left something unsent, and expects to be back soon.
    #[inline]
    pub fn remind(&self) {
        if self.ticking.load(SeqCst) != TICKING && self.ticking.swap(TICKING, SeqCst) == NOT_TICKING {
            self.wake();
        }
    }

    /// A worker has stopped polling. Epoll gives an event to one thread only, so it may have taken a reminder.
    pub fn pass_on_reminder(&self) {
        if self.ticking.load(SeqCst) != NOT_TICKING && self.dozing.load(SeqCst) {
            self.wake();
        }
    }

    /// No worker will poll for a while.
    pub fn end_lease(&self) {
        if self.lease_ends.swap(0, SeqCst) != 0
            && let Some(thread) = self.thread.get()
        {
            thread.unpark();
        }
    }
}

impl Node {
    /// Accepts connections for as long as the process lives.
    pub(super) fn listen(&'static self, listener: TcpListener) {
        for socket in listener.incoming() {
            let greet = move |socket| match wire::accept(&Identity::from(&self.launch), socket) {
                Ok((hello, stream)) if hello.purpose == Purpose::Saves => self.keeper.serve(hello, stream),
                Ok((hello, stream)) => self.change_links(|links| links.accepted(hello, stream)),
                Err(_) => {}
            };
            // A stranger must not be able to end the node by using up its threads, so a failure only drops the socket.
            let greeter = thread::Builder::new().stack_size(SMALL_STACK);
            if socket.and_then(|socket| greeter.spawn(move || greet(socket))).is_err() {
                thread::sleep(Duration::from_millis(10));
            }
        }
    }

    /// Lets messages reach the engine, and starts the pump's thread.
    pub(super) fn open_links(&'static self) {
        self.pump.links.lock().open = true;
        self.spawn("pump", SMALL_STACK, move || {
            _ = self.pump.thread.set(thread::current());
            self.pump_for_ever();
        });
    }

    /// Changes or looks at the links, and then does whatever that has made due.
    pub(super) fn change_links<T>(&'static self, change: impl FnOnce(&mut Links) -> T) -> T {
        let mut traffic = self.pump.links.lock();
        let result = change(&mut traffic.links);
        self.exchange(traffic);
        result
    }

    /// Sends what is due, unless the caller will be back after `busy_for` and more can gather by then. With
    /// `leave_to_pump`, the pump's thread does the sending.
    pub(super) fn flush_within(&'static self, busy_for: Duration, leave_to_pump: bool) {
        let now = self.clock(Instant::now());
        let waited = Duration::from_nanos(now.saturating_sub(self.pump.last_flush.load(Relaxed)));
        if waited.saturating_add(busy_for) < GATHER {
            self.pump.remind();
        } else if leave_to_pump {
            self.pump.last_flush.store(now, Relaxed);
            self.pump.wake();
        } else {
            self.flush();
        }
    }

    /// Sends what is due, or leaves that to the thread that has the links.
    pub(super) fn flush(&'static self) {
        self.pump.again.store(true, SeqCst);
        fence(SeqCst);
        if let Some(traffic) = self.pump.links.try_lock() {
            self.exchange(traffic);
        }
    }

    /// Serves the sockets that are ready, without waiting. For an idle worker, who wants them left to it during
    /// a task of about `away_for`.
    pub(super) fn poll_sockets(&'static self, now: Instant, away_for: Duration) {
        self.pump.lease_ends.store(self.clock(now + (away_for * 3).clamp(SHORTEST_LEASE, LONGEST_LEASE)), Relaxed);
        if let Some(_alone) = self.pump.poller.try_lock() {
            self.serve_sockets(Some(Duration::ZERO));
        }
    }

    fn pump_for_ever(&'static self) -> ! {
        let (mut last_tick, mut executed) = (self.born, 0);
        loop {
            let (now, ticking) = (Instant::now(), self.pump.ticking.load(SeqCst) != NOT_TICKING);
            let leased = self.pump.lease_ends.load(SeqCst).saturating_sub(self.clock(now));
            if ticking && now - last_tick >= TICK {
                (last_tick, executed) = (now, self.tick(executed));
            } else if leased > 0 {
                thread::park_timeout(Duration::from_nanos(leased));
            } else {
                // `ticking` is read again after this, so either this thread sees a reminder or the worker sees it doze.
                self.pump.dozing.store(!ticking, SeqCst);
                self.serve_sockets((ticking || self.pump.ticking.load(SeqCst) != NOT_TICKING).then_some(TICK));
                self.pump.dozing.store(false, SeqCst);
            }
        }
    }

    /// Picks up whatever other threads have put off. Takes and returns how many tasks had run at the last tick.
    fn tick(&'static self, executed_before: u64) -> u64 {
        self.pump.ticking.fetch_sub(1, SeqCst);
        let mut batch = self.batch.try_lock();
        let mut state = self.lock();
        let executed = state.engine.counters().tasks_executed;
        if executed == executed_before {
            state.task_time = UNKNOWN_TASK_TIME;
        }
        match &mut batch {
            Some(batch) if batch.is_empty() => {}
            Some(batch) if !state.has_short_tasks(PLENTY_READY) => state.take_in(batch),
            _ => self.pump.remind(),
        }
        drop((batch, state));
        self.flush();
        executed
    }

    /// Waits up to `timeout` for sockets, or to be woken.
    fn serve_sockets(&'static self, timeout: Option<Duration>) {
        let mut room = [const { MaybeUninit::<Event>::uninit() }; 64];
        let timeout = timeout.and_then(|timeout| Timespec::try_from(timeout).ok());
        let events = epoll::wait(self.pump.epoll, &mut room, timeout.as_ref()).map_or(&[][..], |(events, _)| events);
        if events.is_empty() {
            return;
        }
        let mut traffic = self.pump.links.lock();
        for &Event { flags, data, .. } in events.iter().filter(|event| { event.data }.u64() != WAKER) {
            traffic.links.ready(data.u64() as usize, flags);
        }
        self.exchange(traffic);
    }

    /// Tells the engine the links' news and gives the links the engine's messages, until neither has more.
    fn exchange(&'static self, mut traffic: MutexGuard<'static, Traffic>) {
        while traffic.open {
            let Traffic { links, outgoing, .. } = &mut *traffic;
            self.pump.again.store(false, SeqCst);
            let mut state = self.lock();
            links.done.drain(..).for_each(|pin| state.engine.release(pin));
            for news in links.news.drain(..) {
                if let (Some(trace), News::Message(peer, Message::Have(name, buffer))) = (&self.trace, &news) {
                    trace.arrival(*name, *peer, buffer.bytes().len());
                }
                match news {
                    News::Message(peer, message) => state.engine.receive(peer, message),
                    News::Reset(peer) => state.engine.reset(peer),
                }
            }
            state.engine.poll_messages(|peer, message, pin| outgoing.push((peer, message, pin)));
            self.dispatch(&mut state);
            drop(state);
            if !outgoing.is_empty() {
                outgoing.drain(..).for_each(|(peer, message, pin)| links.queue(peer, message, pin));
                links.write_queued();
                self.pump.last_flush.store(self.clock(Instant::now()), Relaxed);
            }
            links.dials.drain(..).for_each(|dial| self.spawn("dial", SMALL_STACK, move || self.dial(dial)));
            if links.done.is_empty() && links.news.is_empty() {
                drop(traffic);
                fence(SeqCst);
                let Some(relocked) = self.pump.again.load(SeqCst).then(|| self.pump.links.try_lock()).flatten() else {
                    return;
                };
                traffic = relocked;
            }
        }
    }

    fn dial(&'static self, dial: Dial) {
        thread::sleep(dial.after);
        let outcome = wire::dial(&Identity::from(&self.launch), dial.peer, Purpose::Tiles);
        self.change_links(|links| links.dialled(dial, outcome));
    }

    fn clock(&self, now: Instant) -> u64 {
        now.saturating_duration_since(self.born).as_nanos() as u64
    }
}
