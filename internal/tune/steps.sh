case $(wc -l < /tmp/step) in
1) grep -m2 "family\|model" /proc/cpuinfo; m qemu 4 peak; m ../start/bin 4 peak;;
2) TUNE='x;spare=2;spare=3;plus=0;linger=50;linger=400;linger=3000;spare=2,linger=3000;first=1;fifo=64;fifo=16;send=48' $r 20;;
3) TUNE_ALL=stick=60 TUNE='stick=0;x;late=1;late=1,spare=2;late=1,spare=2,linger=3000;late=1,plus=0;late=1,turn=128;late=1,turn=128,spare=2,qd=80;pass=2;late=1,hand=3;late=1,first=1;late=1,stick=20' $r 20;;
4) m qemu 6 peak --rate 2000; m ../start/bin 6 peak --rate 2000;;
5) TUNE='x;ei=0;spare=1;turn=128;expect=300;send=32' $r 24 --rate 2000;;
6) TUNE_ALL=cubic=1 TUNE='x;stick=60,late=1' $r 4; TUNE_ALL=cubic=1 $r 6 --rate 2000;;
esac
